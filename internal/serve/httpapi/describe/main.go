// Describe prints the OpenAPI document that a node serves at /v1/openapi.json. The clients' builds make their types from it.
package main

import (
	"encoding/json"
	"log"
	"os"

	"github.com/ebbkv/ebb/internal/serve/httpapi"
)

func main() {
	if err := json.NewEncoder(os.Stdout).Encode(httpapi.Document("source")); err != nil {
		log.Fatal(err)
	}
}
