package api

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

// handleSubscribe serves server-sent events. Stored events are unnamed
// messages; caught-up, checkpoint and error are named ones.
func (s *Server) handleSubscribe(writer http.ResponseWriter, request *http.Request) error {
	parsed, err := parseSubscribeRequest(request)
	if err != nil {
		return err
	}
	hasWritten := false
	err = s.subscribeToEvents(request.Context(), s.openResponseAccount(writer), parsed, func(update dcb.Update) error {
		if !hasWritten {
			writer.Header().Set("Content-Type", "text/event-stream")
			writer.Header().Set("Cache-Control", "no-store")
			hasWritten = true
		}
		return writeUpdate(writer, update)
	})
	if !hasWritten {
		return err
	}
	if encoded, err := jsonapi.Encode(jsonapi.FromError(dcb.ConvertError(err))); err == nil {
		_, _ = fmt.Fprintf(writer, "event: error\ndata: %s\n\n", encoded) // The client may have disconnected.
	}
	return nil
}

func appendServerSentEvent(buffer []byte, event *dcb.SequencedEvent) []byte {
	buffer = strconv.AppendUint(append(buffer, "id: "...), event.Position, 10)
	return append(jsonapi.AppendEvent(append(buffer, "\ndata: "...), event), "\n\n"...)
}

func writeUpdate(writer http.ResponseWriter, update dcb.Update) error {
	const markerFormat = "event: %s\nid: %[2]d\ndata: {\"position\":%[2]d}\n\n"
	marker := ""
	if update.CaughtUp {
		marker = fmt.Sprintf(markerFormat, "caught-up", update.Position)
	} else if len(update.Events) == 0 {
		marker = fmt.Sprintf(markerFormat, "checkpoint", update.Position)
	}
	if err := writeEvents(writer, update.Events, appendServerSentEvent, marker); err != nil {
		return err
	}
	return http.NewResponseController(writer).Flush()
}

func parseSubscribeRequest(request *http.Request) (parsed dcb.SubscribeRequest, err error) {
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
		if err := parseSubscribeParameter(&parsed, name, values[0]); err != nil {
			return parsed, dcb.Errorf(dcb.CodeInvalidArgument, "parameter %.60q is %.60q: %s", name, values[0], dcb.ConvertError(err).Message)
		}
	}
	return parsed, nil
}

func parseSubscribeParameter(parsed *dcb.SubscribeRequest, name, value string) (err error) {
	switch name {
	case "query":
		return jsonapi.Decode([]byte(value), &parsed.Query)
	case "after":
		if parsed.After, err = strconv.ParseUint(value, 10, 64); err != nil {
			return errors.New("expected a non-negative integer")
		}
	case "fromNow":
		if parsed.FromNow, err = strconv.ParseBool(value); err != nil {
			return errors.New("expected true or false")
		}
	default:
		return errors.New("the known parameters are query, after and fromNow")
	}
	return nil
}
