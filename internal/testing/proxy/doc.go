// Package proxy tests the Go client and deploy/nginx.conf against the nginx that NGINX_BINARY names.
package proxy
