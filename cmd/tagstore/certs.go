package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/wildgate/tagstore/internal/server/certificates"
	"github.com/wildgate/tagstore/internal/server/node"
)

func newCertsCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "certs HOST[,ALIAS...]...",
		Short: "Create a certificate authority, node certificates and tokens",
		Long: "Create ca.crt, ca.key, tokens.yaml, and HOST.crt and HOST.key for each argument.\n" +
			"Existing files are kept, so a later run adds nodes under the same authority.",
		Example: "  tagstore certs db1.example.com,10.0.0.1 db2.example.com db3.example.com",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return createCredentials(command.OutOrStdout(), outputDirectory, arguments)
		},
	}
	command.Flags().StringVar(&outputDirectory, "output-dir", "tagstore-certs", "directory of the files")
	return command
}

func createCredentials(output io.Writer, directory string, hostLists []string) error {
	authority, err := certificates.OpenAuthority(directory)
	if err != nil {
		return err
	}
	for _, hostList := range hostLists {
		hosts := strings.Split(hostList, ",")
		if err := reportCreation(output, filepath.Join(directory, hosts[0])+".{crt,key}", authority.IssueNodeCertificate(hosts)); err != nil {
			return err
		}
	}
	tokens, err := yaml.Marshal([]node.TokenEntry{
		{Name: "operator", Secret: rand.Text(), Rights: "read,append,admin"},
		{Name: "application", Secret: rand.Text(), Rights: "read,append"},
		{Name: "reader", Secret: rand.Text(), Rights: "read"},
		{Name: "monitoring", Secret: rand.Text(), Rights: "monitor"},
		{Name: "backup", Secret: rand.Text(), Rights: "backup"},
	})
	if err != nil {
		return err
	}
	tokensPath := filepath.Join(directory, "tokens.yaml")
	if err := reportCreation(output, tokensPath, certificates.CreateFile(tokensPath, tokens, 0o600)); err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "\nThe authority is %s. Keep ca.key off the nodes. Start each node with:\n"+
		"  --tls-ca ca.crt --tls-cert HOST.crt --tls-key HOST.key --tokens-file tokens.yaml\n"+
		"Clients need --tls-ca ca.crt, and --token with a secret from tokens.yaml.\n", filepath.Join(directory, "ca.{crt,key}"))
	return err
}

func reportCreation(output io.Writer, path string, err error) error {
	switch {
	case err == nil:
		_, err = fmt.Fprintln(output, "created", path)
	case errors.Is(err, fs.ErrExist):
		_, err = fmt.Fprintln(output, "kept   ", path)
	}
	return err
}
