package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
)

// confirmationFlag belongs to the commands that cannot be undone.
type confirmationFlag struct {
	Yes bool `help:"Do not ask for confirmation."`
}

// confirmPlan returns an error unless the operator accepts plan.
func (f confirmationFlag) confirmPlan(ctx context.Context, plan string) error {
	if f.Yes {
		return nil
	}
	fmt.Fprintf(os.Stderr, "%s\nContinue? [y/N] ", plan)
	answers := make(chan string, 1)
	go func() {
		lines := bufio.NewScanner(os.Stdin)
		lines.Scan()
		answers <- strings.ToLower(strings.TrimSpace(lines.Text()))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("not confirmed, so nothing was changed; answer y, or pass --yes")
}

// showAndConfirmPlan is confirmPlan for a plan that is worth reading with --yes too.
func (f confirmationFlag) showAndConfirmPlan(ctx context.Context, plan string) error {
	if f.Yes {
		fmt.Fprintln(os.Stderr, plan)
	}
	return f.confirmPlan(ctx, plan)
}
