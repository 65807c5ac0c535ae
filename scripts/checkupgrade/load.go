package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const writerCount = 48

// dialNode uses only the generated code, which every release understands.
func dialNode(endpoint string) *grpc.ClientConn {
	connection, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)))
	if err != nil {
		panic(err)
	}
	return connection
}

// startLoad writes until ctx ends. The result waits for that, and returns the first position of each acknowledged key.
func startLoad(ctx context.Context, endpoints []string) func() map[string]uint64 {
	var writers sync.WaitGroup
	var mutex sync.Mutex
	acknowledged := map[string]uint64{}
	writers.Go(func() {
		bench := exec.CommandContext(ctx, *oldBinary, "bench", "onsale", "--style=limit", "--processes=4", fmt.Sprint("--rate=", *onsaleRate),
			fmt.Sprint("--duration=", *duration+5*time.Second), "--endpoints="+strings.Join(endpoints, ","))
		bench.SysProcAttr, bench.Cancel = &syscall.SysProcAttr{Setpgid: true}, func() error { return syscall.Kill(-bench.Process.Pid, syscall.SIGKILL) }
		_ = bench.Run() // The cluster stops before it ends.
	})
	for writer := range writerCount {
		writers.Go(func() {
			connection := dialNode(endpoints[writer%len(endpoints)])
			defer connection.Close()
			for number := 0; ctx.Err() == nil; number++ {
				request := buildAppend(fmt.Sprint("key-", writer, "-", number))
				if response, err := tagstorev1.NewEventStoreClient(connection).Append(ctx, request); err == nil {
					mutex.Lock()
					acknowledged[request.IdempotencyKey] = response.FirstPosition
					mutex.Unlock()
				}
			}
		})
	}
	return func() map[string]uint64 {
		writers.Wait()
		return acknowledged
	}
}

// buildAppend varies all that the layouts of the releases depend on. Some appends fail their condition, and so are only prepared.
func buildAppend(key string) *tagstorev1.AppendRequest {
	chooseRarely := func(usual, rare int) int {
		if rand.N(40) == 0 {
			return rare
		}
		return usual
	}
	request := &tagstorev1.AppendRequest{IdempotencyKey: key}
	for range chooseRarely(1+rand.N(2), 40) {
		event := &tagstorev1.Event{Type: fmt.Sprint("Type", rand.N(5)), Data: fmt.Appendf(make([]byte, chooseRarely(rand.N(600), 20_000)), "%d", rand.Uint64())}
		for range chooseRarely(rand.N(4), 24) {
			event.Tags = append(event.Tags, fmt.Sprint("tag:", rand.N(chooseRarely(300, 1<<30))))
		}
		if rand.N(3) == 0 {
			event.Quantity, event.Metadata = new(rand.Int64N(200)-100), map[string]string{"key": key}
		}
		request.Events = append(request.Events, event)
	}
	if rand.N(3) == 0 {
		request.Result = []byte("result of " + key)
	}
	if rand.N(10) == 0 {
		request.Condition = &tagstorev1.AppendCondition{FailIfEventsMatch: &tagstorev1.Query{Items: []*tagstorev1.QueryItem{{Tags: []string{fmt.Sprint("tag:", rand.N(600))}}}}}
	}
	return request
}
