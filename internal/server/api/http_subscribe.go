package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

const (
	eventStreamType = "text/event-stream"
	// maxEncodedIDBytes bounds the ids in memory. The cursor of a resized group can be far longer than an event.
	maxEncodedIDBytes = 1 << 20
	// maxSubscribeBodyBytes equals the limit of a URL with its headers.
	maxSubscribeBodyBytes = http.DefaultMaxHeaderBytes
)

// handleSubscribe serves server-sent events. Stored events are unnamed
// messages; caught-up, checkpoint and error are named ones.
func (s *Server) handleSubscribe(writer http.ResponseWriter, request *http.Request) error {
	stream := eventStream{writer: writer, getClusterID: s.config.GetClusterID}
	parsed, requestBytes, err := s.readSubscribeRequest(writer, request)
	account, refusal := openAccount(request.Context(), s.pools.streams, responseStreamCost+expansionFactor*requestBytes)
	if refusal == nil {
		defer account.Close()
	}
	if err = cmp.Or(err, refusal); err == nil {
		stream.start, err = s.resolveStart(request.Context(), &parsed)
	}
	if err == nil {
		err = s.subscribeToEvents(request.Context(), s.openResponseAccount(request.Context(), writer), parsed, stream.start, adaptUnqueuedDelivery(stream.writeUpdate))
	}
	// Any status but 200 ends an EventSource permanently, while it reconnects after the end of a stream.
	reconnects := strings.Contains(request.Header.Get("Accept"), eventStreamType) || request.Header.Get("Last-Event-ID") != ""
	if stream.isOpen || reconnects && dcb.GetCode(err).IsTransient() {
		stream.writeError(err)
		return nil
	}
	return err
}

// eventStream writes the response of one subscription.
type eventStream struct {
	writer       http.ResponseWriter
	start        *cursor.Resumption
	getClusterID func() string
	// The id of each event of the current update is ownMark at its position, followed by idSuffix.
	ownMark             cursor.Mark
	clusterID, idSuffix string
	isOpen              bool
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

// appendEvent runs on several goroutines at once.
func (s *eventStream) appendEvent(buffer []byte, events []dcb.SequencedEvent, index int) []byte {
	mark := s.ownMark
	mark.Position = events[index].Position
	buffer = append(cursor.AppendMark(append(buffer, "id: "...), mark, s.clusterID), s.idSuffix...)
	return append(jsonapi.AppendStreamedEvent(append(buffer, "\ndata: "...), events, index), "\n\n"...)
}

func (s *eventStream) writeUpdate(update dcb.Update) error {
	s.openStream()
	if len(update.Events) > 0 {
		// The further marks of the first event's cursor remain true for the later events.
		first := cursor.Cursor{ClusterID: s.getClusterID(), Marks: s.start.GetMarks(update.Events[0].Position)}
		id := first.String()
		s.ownMark, s.clusterID = first.Marks[0], first.ClusterID
		s.idSuffix = id[len(cursor.AppendMark(nil, s.ownMark, s.clusterID)):]
		for start, maxCount := 0, max(1, maxEncodedIDBytes/len(id)); start < len(update.Events); start += maxCount {
			appendEvent := func(buffer []byte, index int) []byte { return s.appendEvent(buffer, update.Events, start+index) }
			if err := writeEvents(s.writer, min(maxCount, len(update.Events)-start), false, appendEvent, ""); err != nil {
				return err
			}
		}
	}
	if update.CaughtUp || len(update.Events) == 0 {
		name := "checkpoint"
		if update.CaughtUp {
			name = "caught-up"
		}
		if _, err := fmt.Fprintf(s.writer, "event: %s\nid: %s\ndata: {\"position\":%d}\n\n", name, update.Cursor, update.Position); err != nil {
			return err
		}
	}
	return http.NewResponseController(s.writer).Flush()
}

func (s *eventStream) writeError(failure error) {
	s.openStream()
	if encoded, err := jsonapi.Encode(jsonapi.FromError(dcb.ConvertError(failure))); err == nil {
		_, _ = fmt.Fprintf(s.writer, "event: error\ndata: %s\n\n", encoded) // The client may have disconnected.
	}
}

// readSubscribeRequest takes the parameters of a POST from its body, which a proxy limits far less than a URL.
func (s *Server) readSubscribeRequest(writer http.ResponseWriter, request *http.Request) (parsed dcb.SubscribeRequest, requestBytes int, err error) {
	var parameters url.Values
	if requestBytes = len(request.URL.RawQuery); request.Method != http.MethodPost {
		if parameters, err = url.ParseQuery(request.URL.RawQuery); err != nil {
			err = dcb.Errorf(dcb.CodeInvalidArgument, "invalid URL parameters: %v", err)
		}
	} else if requestBytes > 0 {
		err = dcb.Errorf(dcb.CodeInvalidArgument, "a POST has URL parameters; expected them in its body")
	} else {
		// The credit of the body ends here, long before the subscription.
		err = s.limitBody(func(writer http.ResponseWriter, request *http.Request) error {
			body, err := ReadBody(writer, request)
			if err != nil {
				return err
			}
			if len(body) > maxSubscribeBodyBytes {
				return &dcb.Error{Code: dcb.CodeInvalidArgument, TooLarge: true, Message: fmt.Sprintf("the request body exceeds %d bytes", maxSubscribeBodyBytes)}
			}
			requestBytes = len(body)
			parameters, err = jsonapi.DecodeSubscribeParameters(body)
			return err
		})(writer, request)
	}
	if err == nil {
		parsed, err = parseSubscribeRequest(parameters, request.Header.Get("Last-Event-ID"))
	}
	return parsed, requestBytes, err
}

func parseSubscribeRequest(parameters url.Values, lastID string) (parsed dcb.SubscribeRequest, err error) {
	// A reconnecting EventSource repeats its URL and adds its cursor in this header.
	if lastID != "" {
		parameters.Set("after", lastID)
		parameters.Del("fromNow")
	}
	for name, values := range parameters {
		if len(values) > 1 {
			return parsed, dcb.Errorf(dcb.CodeInvalidArgument, "parameter %q occurs %d times; expected once", name, len(values))
		}
		if err := setSubscribeParameter(&parsed, name, values[0]); err != nil {
			return parsed, dcb.Errorf(dcb.CodeInvalidArgument, "parameter %.60q is %.60q: %s", name, values[0], dcb.ConvertError(err).Message)
		}
	}
	return parsed, nil
}

func setSubscribeParameter(p *dcb.SubscribeRequest, name, value string) (err error) {
	switch name {
	case "query":
		return jsonapi.Decode([]byte(value), &p.Query)
	case "group":
		p.Group, err = jsonapi.DecodeGroup([]byte(value))
		return err
	case "after":
		if position, isBare := cursor.ParsePosition(value); isBare {
			p.After = position
		} else if p.Cursor = value; !strings.Contains(value, "@") {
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
