package main

import (
	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/dcb"
)

// registerGroupFlags returns a function that gives the parsed group, or nil without the flags.
func registerGroupFlags(command *cobra.Command) (getGroup func() *dcb.Group) {
	var group dcb.Group
	flags := command.Flags()
	flags.StringVar(&group.TagPrefix, "group-tag-prefix", "", "share the events among a group, by the hash of their tag with this `prefix`")
	flags.Uint32Var(&group.MemberCount, "member-count", 0, "`number` of members of the group")
	flags.Uint32Var(&group.MemberIndex, "member-index", 0, "print the part of the member with this `index`, from 0")
	command.MarkFlagsRequiredTogether("group-tag-prefix", "member-count", "member-index")
	return func() *dcb.Group {
		if !flags.Changed("member-count") {
			return nil
		}
		return &group
	}
}
