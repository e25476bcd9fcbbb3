package bucketconfig

import (
	"fmt"

	"skerry/internal/format/recordname"
	"skerry/internal/object/bucket"
	"skerry/internal/object/cors"
	"skerry/internal/object/lifecycle"
)

// Configuration has the settings of a bucket that its requests consult. An absent one is nil.
type Configuration struct {
	CORS      *cors.Configuration
	Lifecycle *lifecycle.Configuration
	// LifecycleAuthor is the result of lifecycle.FindAuthor.
	LifecycleAuthor string
}

func parseConfiguration(documents bucket.Documents) (configuration Configuration, err error) {
	for index, stored := range documents {
		kind := bucket.DocumentKinds[index]
		switch {
		case stored.Document == nil:
		case kind == recordname.KindCORS:
			configuration.CORS, err = cors.Parse(stored.Document)
		case kind == recordname.KindLifecycle:
			configuration.Lifecycle, err = lifecycle.ParseStored(stored.Document)
			configuration.LifecycleAuthor = lifecycle.FindAuthor(stored.Document)
		default:
			panic(fmt.Sprintf("Configuration has no field for record kind=%q", byte(kind)))
		}
		if err != nil {
			// The cause is not wrapped, because it is no error of the client.
			return Configuration{}, fmt.Errorf("parse the stored %s: %s", kind.GetProperties().Description, err.Error())
		}
	}
	return configuration, nil
}
