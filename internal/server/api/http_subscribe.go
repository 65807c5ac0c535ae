package api

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

const (
	eventStreamType = "text/event-stream"
	// cursorSeparator joins a position and a cluster ID in a message's id.
	cursorSeparator = "@"
)

// handleSubscribe serves server-sent events. Stored events are unnamed
// messages; caught-up, checkpoint and error are named ones.
func (s *Server) handleSubscribe(writer http.ResponseWriter, request *http.Request) error {
	parsed, err := parseSubscribeRequest(request)
	if err == nil {
		err = dcb.CheckClusterID(parsed.clusterID, s.config.GetClusterID())
	}
	stream := eventStream{writer: writer}
	if err == nil {
		err = s.subscribeToEvents(request.Context(), s.openResponseAccount(writer), parsed.SubscribeRequest, func(update dcb.Update) error {
			if !stream.isOpen && isEventSource(request) {
				stream.idSuffix = cursorSeparator + s.config.GetClusterID()
			}
			return stream.writeUpdate(update)
		})
	}
	// Any status but 200 ends an EventSource permanently, while it reconnects after the end of a stream.
	reconnects := acceptsEventStream(request) || request.Header.Get("Last-Event-ID") != ""
	if stream.isOpen || reconnects && dcb.GetCode(err).IsTransient() {
		stream.writeError(err)
		return nil
	}
	return err
}

func acceptsEventStream(request *http.Request) bool {
	return strings.Contains(request.Header.Get("Accept"), eventStreamType)
}

// isEventSource reports whether request has the headers that the HTML standard
// prescribes for an EventSource. It cannot send dcb.ClusterIDHeader, so the ids
// that it repeats must name the cluster. Other clients get plain positions.
func isEventSource(request *http.Request) bool {
	return acceptsEventStream(request) && request.Header.Get("Cache-Control") == "no-cache"
}

// eventStream writes the response of one subscription.
type eventStream struct {
	writer http.ResponseWriter
	// idSuffix follows the position in each id.
	idSuffix string
	isOpen   bool
}

func (s *eventStream) openStream() {
	if s.isOpen {
		return
	}
	s.isOpen = true
	header := s.writer.Header()
	header.Set("Content-Type", eventStreamType)
	disableProxyBuffering(header)
}

// By default a proxy may hold back messages until its buffer or its compression block is full.
func disableProxyBuffering(header http.Header) {
	header.Set("Cache-Control", "no-store, no-transform")
	header.Set("X-Accel-Buffering", "no")
}

func (s *eventStream) appendEvent(buffer []byte, event *dcb.SequencedEvent) []byte {
	buffer = append(strconv.AppendUint(append(buffer, "id: "...), event.Position, 10), s.idSuffix...)
	return append(jsonapi.AppendEvent(append(buffer, "\ndata: "...), event), "\n\n"...)
}

func (s *eventStream) writeUpdate(update dcb.Update) error {
	const markerFormat = "event: %s\nid: %[2]d%s\ndata: {\"position\":%[2]d}\n\n"
	s.openStream()
	marker := ""
	if update.CaughtUp {
		marker = fmt.Sprintf(markerFormat, "caught-up", update.Position, s.idSuffix)
	} else if len(update.Events) == 0 {
		marker = fmt.Sprintf(markerFormat, "checkpoint", update.Position, s.idSuffix)
	}
	if err := writeEvents(s.writer, update.Events, s.appendEvent, marker); err != nil {
		return err
	}
	return http.NewResponseController(s.writer).Flush()
}

func (s *eventStream) writeError(failure error) {
	s.openStream()
	if encoded, err := jsonapi.Encode(jsonapi.FromError(dcb.ConvertError(failure))); err == nil {
		_, _ = fmt.Fprintf(s.writer, "event: error\ndata: %s\n\n", encoded) // The client may have disconnected.
	}
}

// subscribeParameters are the parameters of GET /v1/subscribe.
type subscribeParameters struct {
	dcb.SubscribeRequest
	// clusterID is empty unless the cursor names its cluster.
	clusterID string
}

func parseSubscribeRequest(request *http.Request) (parsed subscribeParameters, err error) {
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return parsed, dcb.Errorf(dcb.CodeInvalidArgument, "invalid URL parameters: %v", err)
	}
	// A reconnecting EventSource repeats its URL and adds its cursor in this header.
	if cursor := request.Header.Get("Last-Event-ID"); cursor != "" {
		parameters.Set("after", cursor)
		parameters.Del("fromNow")
	}
	for name, values := range parameters {
		if len(values) > 1 {
			return parsed, dcb.Errorf(dcb.CodeInvalidArgument, "parameter %q occurs %d times; expected once", name, len(values))
		}
		if err := parsed.setParameter(name, values[0]); err != nil {
			return parsed, dcb.Errorf(dcb.CodeInvalidArgument, "parameter %.60q is %.60q: %s", name, values[0], dcb.ConvertError(err).Message)
		}
	}
	return parsed, nil
}

func (p *subscribeParameters) setParameter(name, value string) (err error) {
	switch name {
	case "query":
		return jsonapi.Decode([]byte(value), &p.Query)
	case "group":
		p.Group, err = jsonapi.DecodeGroup([]byte(value))
		return err
	case "after":
		value, p.clusterID, _ = strings.Cut(value, cursorSeparator)
		if p.After, err = strconv.ParseUint(value, 10, 64); err != nil {
			return errors.New("expected a non-negative integer or the id of a message")
		}
	case "fromNow":
		if p.FromNow, err = strconv.ParseBool(value); err != nil {
			return errors.New("expected true or false")
		}
	default:
		return errors.New("the known parameters are query, group, after and fromNow")
	}
	return nil
}
