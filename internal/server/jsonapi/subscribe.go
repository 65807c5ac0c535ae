package jsonapi

import (
	"github.com/go-json-experiment/json/jsontext"
	"net/url"
)

// DecodeSubscribeParameters converts the body of POST /v1/subscribe to the URL parameters of its GET.
func DecodeSubscribeParameters(body []byte) (url.Values, error) {
	var fields map[string]jsontext.Value
	if err := Decode(body, &fields); err != nil {
		return nil, err
	}
	parameters := url.Values{}
	for name, value := range fields {
		text := string(value)
		if name == "after" && value.Kind() == '"' {
			if err := Decode(value, &text); err != nil {
				return nil, err
			}
		}
		parameters.Set(name, text)
	}
	return parameters, nil
}
