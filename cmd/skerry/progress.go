package main

import (
	"fmt"
	"os"
)

// progressPrinter writes the state of a wait to standard error.
type progressPrinter struct {
	previousText string
}

func (p *progressPrinter) printIfChanged(text string) {
	if text != p.previousText {
		fmt.Fprint(os.Stderr, text)
		p.previousText = text
	}
}
