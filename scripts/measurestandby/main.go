// Command measurestandby makes an empty cluster follow another through a delaying proxy. It reports the lag under load,
// the recovery from an outage of the link, and the duration of a promotion. journal/standby.md has its results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/standby"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
)

const (
	sampleInterval = 10 * time.Millisecond
	// A standby counts as current below this lag.
	maxCurrentLag = time.Second
	// The load starts at once after idleDuration, and the measurement includes that start.
	idleDuration = 2 * time.Second
	clientCount  = 6
	// Each client has at most this many unanswered appends, so an overloaded source lowers the rate.
	maxPendingCount = 16 << 10
	showCount       = 200_000
	customerCount   = 40_000_000
	dataBytes       = 200
)

var (
	sourceEndpoints  = flag.String("source-endpoints", "", "gRPC addresses of the source, as HOST:PORT,...")
	standbyEndpoints = flag.String("standby-endpoints", "", "gRPC addresses of an empty cluster")
	roundTrip        = flag.Duration("round-trip", 80*time.Millisecond, "delay of a proxy in this process; with 0 the standby reaches the source directly")
	rate             = flag.Int("rate", 300_000, "unconditional purchases per second; 0 if another program sends the load")
	duration         = flag.Duration("duration", 20*time.Second, "length of the measurement of the lag")
	outage           = flag.Duration("outage", 0, "length of an outage of the proxy afterwards")
	promotes         = flag.Bool("promote", true, "promote the standby at the end, under load")
)

func main() {
	flag.Parse()
	if err := runMeasurement(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runMeasurement(ctx context.Context) error {
	sourceConfig, standbyConfig := client.Config{Endpoints: strings.Split(*sourceEndpoints, ",")}, client.Config{Endpoints: strings.Split(*standbyEndpoints, ",")}
	proxy, err := localcluster.StartRemoteLink(sourceConfig.Endpoints, *roundTrip)
	if err != nil {
		return err
	}
	link := protocol.SourceLink{Endpoints: sourceConfig.Endpoints}
	if *roundTrip > 0 {
		link.Endpoints = proxy.Addresses
	}
	var source, follower headSampler
	if _, err := standby.Start(ctx, standbyConfig, link); err != nil {
		return err
	}
	if err := errors.Join(source.startSampling(ctx, sourceConfig), follower.startSampling(ctx, standbyConfig)); err != nil {
		return err
	}
	fmt.Printf("caught up after %v\n", waitUntilCurrent(&source, &follower))
	time.Sleep(idleDuration)
	start := time.Now()
	if err := startLoad(ctx, sourceConfig); err != nil {
		return err
	}
	time.Sleep(*duration)
	printLags(&source, &follower, start, time.Now())
	if *outage > 0 {
		proxy.Cut()
		time.Sleep(*outage)
		proxy.Heal()
		fmt.Printf("after an outage of %v: caught up after %v\n", *outage, waitUntilCurrent(&source, &follower))
	}
	if !*promotes {
		return nil
	}
	start = time.Now()
	promotion, err := standby.Promote(ctx, standbyConfig, standby.PromoteOptions{})
	fmt.Printf("promotion: %v, %+v\n", time.Since(start).Round(time.Millisecond), promotion)
	return err
}

// headSample has the time of the request for a source, and of the answer for a standby. Lags are therefore upper bounds.
type headSample struct {
	head                    uint64
	requestedAt, answeredAt time.Time
}

type headSampler struct {
	mutex   sync.Mutex
	samples []headSample
}

func (s *headSampler) startSampling(ctx context.Context, config client.Config) error {
	store, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	go func() {
		for range time.Tick(sampleInterval) {
			requestedAt := time.Now()
			if head, err := store.Head(ctx); err == nil {
				s.mutex.Lock()
				s.samples = append(s.samples, headSample{head, requestedAt, time.Now()})
				s.mutex.Unlock()
			}
		}
	}()
	return nil
}

// waitForSample returns the first sample for which isReached holds, which must also hold for all later ones.
func (s *headSampler) waitForSample(isReached func(headSample) bool) headSample {
	for ; ; time.Sleep(sampleInterval) {
		s.mutex.Lock()
		samples := s.samples
		s.mutex.Unlock()
		if index := slices.IndexFunc(samples, isReached); index >= 0 {
			return samples[index]
		}
	}
}

// measureLag returns the source's head at moment, and the time until the standby has it.
func measureLag(source, follower *headSampler, moment time.Time) (head uint64, lag time.Duration) {
	committed := source.waitForSample(func(sample headSample) bool { return !sample.requestedAt.Before(moment) })
	copied := follower.waitForSample(func(sample headSample) bool { return sample.head >= committed.head })
	return committed.head, max(copied.answeredAt.Sub(committed.requestedAt), 0)
}

func waitUntilCurrent(source, follower *headSampler) time.Duration {
	for start := time.Now(); ; {
		if _, lag := measureLag(source, follower, time.Now()); lag < maxCurrentLag {
			return time.Since(start).Round(time.Millisecond)
		}
	}
}

func printLags(source, follower *headSampler, start, end time.Time) {
	var lags []time.Duration
	var heads []uint64
	for moment := start; moment.Before(end); moment = moment.Add(sampleInterval) {
		head, lag := measureLag(source, follower, moment)
		heads, lags = append(heads, head), append(lags, lag.Round(time.Millisecond))
	}
	for second := range slices.Chunk(lags, int(time.Second/sampleInterval)) {
		fmt.Print(slices.Max(second), " ")
	}
	fmt.Println("(the highest lag of each second)")
	slices.Sort(lags)
	fmt.Printf("%.0f events/s; lag p50 %v, p99 %v, max %v\n",
		float64(heads[len(heads)-1]-heads[0])/end.Sub(start).Seconds(), lags[len(lags)/2], lags[len(lags)*99/100], lags[len(lags)-1])
}

func startLoad(ctx context.Context, config client.Config) error {
	for index := range min(clientCount, *rate) {
		store, err := client.Connect(ctx, config)
		if err != nil {
			return err
		}
		go sendPurchases(ctx, store, index)
	}
	return nil
}

func sendPurchases(ctx context.Context, store *client.Client, clientIndex int) {
	var pendingCount atomic.Int64
	start, dueCount, keyPrefix := time.Now(), 0, strconv.FormatUint(uint64(rand.Uint32()), 36)+strconv.Itoa(clientIndex)+"-"
	finishCall := func(dcb.AppendResult, error) { pendingCount.Add(-1) }
	for range time.Tick(sampleInterval / 2) {
		store.Batch(func() {
			for end := int(time.Since(start).Seconds() * float64(*rate) / clientCount); dueCount < end; dueCount++ {
				if pendingCount.Load() < maxPendingCount {
					pendingCount.Add(1)
					store.AppendAsync(ctx, buildPurchase(keyPrefix+strconv.Itoa(dueCount)), finishCall)
				}
			}
		})
	}
}

// buildPurchase has the size and the tags of the on-sale's event. One sixth is for one show, and half of the data is random.
func buildPurchase(key string) *dcb.AppendRequest {
	show, data := rand.Int64N(showCount), make([]byte, 0, dataBytes)
	if rand.IntN(6) == 0 {
		show = 0
	}
	for len(data) < dataBytes/2 {
		data = strconv.AppendUint(data, rand.Uint64(), 32)
	}
	tags := []string{"show:" + strconv.FormatInt(show, 10), "customer:" + strconv.FormatInt(rand.Int64N(customerCount), 10)}
	event := dcb.Event{Type: "TicketsPurchased", Tags: tags, Data: data[:dataBytes], Quantity: new(1 + rand.Int64N(4))}
	return &dcb.AppendRequest{IdempotencyKey: key, Events: []dcb.Event{event}, Receipt: dcb.Receipt{Result: []byte(`"bought"`), CommandHash: rand.Uint64()}}
}
