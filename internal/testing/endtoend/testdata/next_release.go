package protocol

// The upgrade test adds this file to the package protocol, to build the release after the current one.

import (
	"log"
	"sync"
)

var decodedFields sync.Map

func init() {
	SupportedVersions = VersionRange{Min: SupportedVersions.Max, Max: SupportedVersions.Max + 1}
}

// CodeNextField codes a field that the next cluster version adds to the type called name, and logs its first decoding.
func (c *Codec) CodeNextField(name string) {
	if c.GetVersion() < SupportedVersions.Max {
		return
	}
	expected := "next field of " + name
	value := expected
	CodeString(c, &value)
	c.Require(value == expected)
	if c.IsDecoding() && value == expected {
		if _, isLogged := decodedFields.LoadOrStore(name, true); !isLogged {
			log.Println("decoded the", value)
		}
	}
}
