// Package docs checks the manual's links. It is a module of its own so that Ebb does not depend on a Markdown parser.
package docs
