// Package example holds the main function that the examples share.
package example

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log"
	"os"
	"strings"

	"github.com/wildgate/tagstore/client"
)

// RunMain connects to $TAGSTORE_ENDPOINTS, or to `tagstore dev`, and calls run.
func RunMain(run func(ctx context.Context, store *client.Client, output io.Writer) error) {
	ctx := context.Background()
	endpoints := strings.Split(cmp.Or(os.Getenv("TAGSTORE_ENDPOINTS"), "127.0.0.1:7401"), ",")
	store, err := client.Connect(ctx, client.Config{Endpoints: endpoints})
	if err != nil {
		log.Fatalf("%v; start `tagstore dev` or set TAGSTORE_ENDPOINTS", err)
	}
	if err := errors.Join(run(ctx, store, os.Stdout), store.Close()); err != nil {
		log.Fatal(err)
	}
}
