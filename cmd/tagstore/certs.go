package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/wildgate/tagstore/internal/server/certificates"
	"github.com/wildgate/tagstore/internal/server/node"
)

func newCertsCommand() *cobra.Command {
	var outputDirectory string
	steps := []struct {
		flag, usage, advice string
		run                 func(*certificates.Authority) ([]string, error)
		isSelected          bool
	}{
		{
			flag: "renew", usage: "extend the authority and all node certificates, with the same keys", run: (*certificates.Authority).RenewCertificates,
			advice: "Copy ca.crt and HOST.crt to each node, in any order. Running nodes load them within seconds.\nClients need the new ca.crt before their copy expires.",
		},
		{
			flag: "rotate-authority", usage: "add an authority with a new key to ca.crt", run: (*certificates.Authority).RotateAuthority,
			advice: "Copy ca.crt to every node and client. Only then run `tagstore certs --renew`.",
		},
		{
			flag: "retire-authority", usage: "remove the former authorities from ca.crt", run: (*certificates.Authority).RetireAuthorities,
			advice: "Once every node has its renewed HOST.crt, copy ca.crt to every node and client.",
		},
	}
	command := &cobra.Command{
		Use:   "certs HOST[,ALIAS...]...",
		Short: "Create or renew a certificate authority, node certificates and tokens",
		Long: "Create ca.crt, ca.key, tokens.yaml, and HOST.crt and HOST.key for each argument.\n" +
			"Existing files are kept, so a later run adds nodes under the same authority.",
		Example: "  tagstore certs db1.example.com,10.0.0.1 db2.example.com db3.example.com\n  tagstore certs --renew",
		RunE: func(command *cobra.Command, arguments []string) error {
			for _, step := range steps {
				if step.isSelected && len(arguments) > 0 {
					return fmt.Errorf("--%s applies to all certificates in --output-dir and takes no HOST, but got %q", step.flag, arguments[0])
				}
				if step.isSelected {
					return replaceCertificates(command.OutOrStdout(), outputDirectory, step.run, step.advice)
				}
			}
			if err := cobra.MinimumNArgs(1)(command, arguments); err != nil {
				return err
			}
			return createCredentials(command.OutOrStdout(), outputDirectory, arguments)
		},
	}
	command.Flags().StringVar(&outputDirectory, "output-dir", "tagstore-certs", "directory of the files")
	var stepFlags []string
	for index, step := range steps {
		command.Flags().BoolVar(&steps[index].isSelected, step.flag, false, step.usage)
		stepFlags = append(stepFlags, step.flag)
	}
	command.MarkFlagsMutuallyExclusive(stepFlags...)
	return command
}

func replaceCertificates(output io.Writer, directory string, run func(*certificates.Authority) ([]string, error), advice string) error {
	authority, err := certificates.LoadAuthority(directory)
	if err != nil {
		return err
	}
	paths, err := run(authority)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "replaced %s\n\n%s\n", strings.Join(paths, "\nreplaced "), advice)
	return err
}

func createCredentials(output io.Writer, directory string, hostLists []string) error {
	authority, err := certificates.OpenAuthority(directory)
	if err != nil {
		return err
	}
	for _, hostList := range hostLists {
		hosts := strings.Split(hostList, ",")
		if err := reportCreation(output, filepath.Join(directory, hosts[0])+".{crt,key}", authority.IssueNodeCertificate(hosts)); err != nil {
			return err
		}
	}
	tokens, err := yaml.Marshal([]node.TokenEntry{
		{Name: "operator", Secret: rand.Text(), Rights: "read,append,admin"},
		{Name: "application", Secret: rand.Text(), Rights: "read,append"},
		{Name: "reader", Secret: rand.Text(), Rights: "read"},
		{Name: "monitoring", Secret: rand.Text(), Rights: "monitor"},
		{Name: "backup", Secret: rand.Text(), Rights: "backup"},
	})
	if err != nil {
		return err
	}
	tokensPath := filepath.Join(directory, "tokens.yaml")
	if err := reportCreation(output, tokensPath, certificates.CreateFile(tokensPath, tokens, 0o600)); err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "\nThe authority is %s. Keep ca.key off the nodes. Start each node with:\n"+
		"  --tls-ca ca.crt --tls-cert HOST.crt --tls-key HOST.key --tokens-file tokens.yaml\n"+
		"Clients need --tls-ca ca.crt, and --token with a secret from tokens.yaml.\n", filepath.Join(directory, "ca.{crt,key}"))
	return err
}

func reportCreation(output io.Writer, path string, err error) error {
	switch {
	case err == nil:
		_, err = fmt.Fprintln(output, "created", path)
	case errors.Is(err, fs.ErrExist):
		_, err = fmt.Fprintln(output, "kept   ", path)
	}
	return err
}
