package api

// scopeRule states how an HTTP route or a gRPC method treats a token with a Scope.
type scopeRule uint8

const (
	// ruleRefused also applies to an endpoint without a rule.
	ruleRefused scopeRule = iota
	// ruleChecked endpoints pass each request through Token.applyScope.
	ruleChecked
	// ruleOpen endpoints write no event, and reveal none to a scoped token, nor a tag or a key.
	ruleOpen
)

// scopeRules is keyed by HTTP pattern or by full gRPC method name.
var scopeRules = map[string]scopeRule{
	"POST /v1/append":                   ruleChecked,
	"POST /v1/batch":                    ruleChecked,
	"POST /v1/check":                    ruleChecked,
	"POST /v1/count":                    ruleChecked,
	"POST /v1/key":                      ruleChecked,
	"POST /v1/read":                     ruleChecked,
	"GET /v1/subscribe":                 ruleChecked,
	"POST /v1/subscribe":                ruleChecked,
	"/tagstore.v1.EventStore/Append":    ruleChecked,
	"/tagstore.v1.EventStore/Check":     ruleChecked,
	"/tagstore.v1.EventStore/Count":     ruleChecked,
	"/tagstore.v1.EventStore/LookupKey": ruleChecked,
	"/tagstore.v1.EventStore/Pipeline":  ruleChecked,
	"/tagstore.v1.EventStore/Read":      ruleChecked,
	"/tagstore.v1.EventStore/ReadPage":  ruleChecked,
	"/tagstore.v1.EventStore/Subscribe": ruleChecked,
	// The node serves a worker through Pipeline, with the worker's token, and only to callers with the same identity.
	"POST /v1/workers":                   ruleChecked,
	"POST /v1/workers/{id}/commands":     ruleChecked,
	"POST /v1/workers/{id}/tasks/{task}": ruleChecked,
	"DELETE /v1/workers/{id}":            ruleChecked,
	"GET /v1/deciders/{name}":            ruleChecked,
	"POST /v1/deciders/{name}":           ruleChecked,

	"GET /{$}":                              ruleOpen,
	"GET /assets/{name}":                    ruleOpen,
	"GET /healthz":                          ruleOpen,
	"GET /readyz":                           ruleOpen,
	"GET /metrics":                          ruleOpen,
	"GET /v1/head":                          ruleOpen,
	"POST /v1/range":                        ruleOpen,
	"/tagstore.v1.EventStore/FindRange":     ruleOpen,
	"GET /v1/status":                        ruleOpen,
	"/tagstore.v1.EventStore/Head":          ruleOpen,
	"/tagstore.v1.EventStore/Status":        ruleOpen,
	"/tagstore.v1.Monitoring/ReportDecider": ruleOpen,
	// Commands and states pass only between processes with the same secret, which read and append through the endpoints above.
	"/tagstore.v1.Routing/Attach":                                    ruleOpen,
	"/grpc.health.v1.Health/Check":                                   ruleOpen,
	"/grpc.health.v1.Health/Watch":                                   ruleOpen,
	"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo":      ruleOpen,
	"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo": ruleOpen,

	// The console shows hot tags, whose rates count events of all types.
	"GET /v1/console/overview": ruleRefused,
	"GET /v1/console/report":   ruleRefused,
	// These act on the whole store.
	"POST /v1/erase":                              ruleRefused,
	"POST /v1/admin/drain":                        ruleRefused,
	"POST /v1/admin/init":                         ruleRefused,
	"POST /v1/admin/raise-version":                ruleRefused,
	"POST /v1/admin/recover-sequencer":            ruleRefused,
	"GET /debug/pprof/":                           ruleRefused,
	"GET /debug/pprof/profile":                    ruleRefused,
	"GET /debug/pprof/trace":                      ruleRefused,
	"/tagstore.v1.EventStore/Erase":               ruleRefused,
	"/tagstore.v1.Monitoring/ReportBackup":        ruleRefused,
	"/tagstore.v1.Backup/AppendMissingTombstones": ruleRefused,
	"/tagstore.v1.Backup/ChangeRestoreState":      ruleRefused,
	"/tagstore.v1.Backup/ChangeStandbyState":      ruleRefused,
	"/tagstore.v1.Backup/FindKeys":                ruleRefused,
	"/tagstore.v1.Backup/GetRestoreState":         ruleRefused,
	"/tagstore.v1.Backup/GetSourceState":          ruleRefused,
	"/tagstore.v1.Backup/ReadAppends":             ruleRefused,
	"/tagstore.v1.Backup/WriteAppends":            ruleRefused,
}

// GetScopeRule reports whether endpoint, a result of Server.ListEndpoints, serves scoped tokens, and whether it has a rule at all.
func GetScopeRule(endpoint string) (isServed, isDeclared bool) {
	rule, isDeclared := scopeRules[endpoint]
	return rule != ruleRefused, isDeclared
}

// ListEndpoints returns the patterns of all calls of Handle, and the full names of all gRPC methods, which start with a slash.
func (s *Server) ListEndpoints() (endpoints []string) {
	for service, info := range s.grpcServer.GetServiceInfo() {
		for _, method := range info.Methods {
			endpoints = append(endpoints, "/"+service+"/"+method.Name)
		}
	}
	return append(endpoints, s.routes...)
}
