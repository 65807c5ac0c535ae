package jsonapi

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wildgate/tagstore/dcb"
)

// A batch is newline-delimited JSON in both directions. Each line is decoded alone, so an
// invalid call fails no other. An answer names its call by index, since answers are unordered.

// MaxBatchCallCount bounds the lines of a batch request.
const MaxBatchCallCount = 1024

// SplitLines returns the lines of body that are not blank, or an error if there are more than maxCount.
func SplitLines(body []byte, maxCount int) (lines [][]byte, err error) {
	for line := range bytes.Lines(bytes.TrimPrefix(body, []byte("\ufeff"))) {
		if line = bytes.TrimSpace(line); len(line) == 0 {
			continue
		}
		if lines = append(lines, line); len(lines) > maxCount {
			return nil, &dcb.Error{Code: dcb.CodeInvalidArgument, TooLarge: true, Message: "the request body has more than " + strconv.Itoa(maxCount) + " lines"}
		}
	}
	return lines, nil
}

// CutTraceParent removes the field traceparent from a line that starts with it. Any other line is left to CutOperation.
func CutTraceParent(line []byte) (traceParent string, rest []byte) {
	if !bytes.HasPrefix(bytes.TrimSpace(line[1:]), []byte(`"traceparent"`)) {
		return "", line
	}
	_, content, err := CutOperation(line)
	if err != nil {
		return "", line
	}
	quoted, operation, _ := bytes.Cut(content, []byte(","))
	unquoted, err := jsontext.AppendUnquote(nil, bytes.TrimSpace(quoted))
	if err != nil {
		return "", line
	}
	return string(unquoted), slices.Concat([]byte("{"), operation, []byte("}"))
}

// CutOperation splits the line {"OPERATION": DOCUMENT}. The caller decodes document, and thereby validates it.
func CutOperation(line []byte) (operation string, document []byte, err error) {
	if name, rest, hasColon := bytes.Cut(line, []byte(":")); hasColon && line[0] == '{' && line[len(line)-1] == '}' {
		unquoted, err := jsontext.AppendUnquote(nil, bytes.TrimSpace(name[1:]))
		if document = bytes.TrimSpace(rest[:len(rest)-1]); err == nil && len(document) > 0 {
			return string(unquoted), document, nil
		}
	}
	return "", nil, dcb.Errorf(dcb.CodeInvalidArgument, `the line %.60q is not of the form {"OPERATION": REQUEST}`, line)
}

// StartAnswer appends the line of an answer, up to the value of field. The caller adds the value and "}\n".
func StartAnswer(buffer []byte, index uint64, field string) []byte {
	buffer = strconv.AppendUint(append(buffer, `{"index":`...), index, 10)
	return append(append(append(buffer, `,"`...), field...), `":`...)
}

// AppendAnswer appends the line that answers a call with err, or with result if err is nil.
func AppendAnswer(buffer []byte, index uint64, result any, err error) []byte {
	field := "result"
	if err != nil {
		field, result = "error", FromError(dcb.ConvertError(err)).Error
	}
	encoded, _ := Encode(result) // The types of this package and of dcb embed only validated JSON.
	return append(append(StartAnswer(buffer, index, field), encoded...), "}\n"...)
}
