package console

import (
	"regexp"
	"strings"

	"github.com/ebbkv/ebb/internal/base/text"
)

// The cluster words its messages for the commands. This file puts them in the terms of the console's forms.

var formTermsOf = strings.NewReplacer(
	"outside the spans: widen the spans, leave those keys,", "other keys: add their prefixes, enter them under “But leave as it is”,",
	"let the rewind cut them", "choose “Go key by key”, which cuts them",
	"let the rewind cut transactions", "choose “Go key by key”",
	"the spans have had no write", "these keys have had no write",
)

var (
	failedDial  = regexp.MustCompile(`dial tcp (\S+): (?:connect: )?[a-z/ ]+`)
	silentRange = regexp.MustCompile(`(?s)(waiting for range \d+): range \d+ (\(.*?\)) did not answer in time .*`)
	command     = regexp.MustCompile("`(ebb [^`]*)`")
)

func plain(message string) string {
	return failedDial.ReplaceAllString(formTermsOf.Replace(text.Message(message)), "the node at $1 does not answer")
}

// plainState leaves what each node said to the page of health.
func plainState(state string) string {
	return plain(silentRange.ReplaceAllString(state, "$1 $2, which does not answer. Health shows which nodes are down."))
}

// piece is some of a message's words, or one of its commands.
type piece struct {
	Text      string
	IsCommand bool
}

func piecesOf(message string) (pieces []piece) {
	message, done := plain(message), 0
	for _, at := range command.FindAllStringSubmatchIndex(message, -1) {
		pieces, done = append(pieces, piece{Text: message[done:at[0]]}, piece{message[at[2]:at[3]], true}), at[1]
	}
	return append(pieces, piece{Text: message[done:]})
}
