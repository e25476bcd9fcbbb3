package policy

import "unicode/utf8"

// matchWildcards reports whether all of text matches pattern, in which * is any text and ? any character.
// It returns only to the latest *, so it takes at most len(pattern) steps for each byte of text.
func matchWildcards(pattern, text string) bool {
	var retryPattern, retryText string
	canRetry := false
	for text != "" {
		switch {
		case pattern == "*":
			return true
		case pattern != "" && pattern[0] == '*':
			pattern = pattern[1:]
			retryPattern, retryText, canRetry = pattern, text, true
		case pattern != "" && pattern[0] == '?':
			pattern, text = pattern[1:], skipCharacter(text)
		case pattern != "" && pattern[0] == text[0]:
			pattern, text = pattern[1:], text[1:]
		case canRetry:
			retryText = skipCharacter(retryText)
			pattern, text = retryPattern, retryText
		default:
			return false
		}
	}
	for pattern != "" && pattern[0] == '*' {
		pattern = pattern[1:]
	}
	return pattern == ""
}

func skipCharacter(text string) string {
	_, size := utf8.DecodeRuneInString(text)
	return text[size:]
}
