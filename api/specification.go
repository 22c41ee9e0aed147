package api

import _ "embed"

// OpenAPI is the OpenAPI document of the HTTP API, in YAML. A gateway refuses input that it does not declare.
//
//go:embed openapi.yaml
var OpenAPI string
