package openai

import (
	"regexp"
	"strings"
)

// A key file may be a column from a spreadsheet, or have titles typed into it. Those are valid bearer
// tokens that anyone could guess. So a bare line is a key only if it looks random. Each line is judged
// alone, or taking a key out could turn its heading into one.

// leastScraps is how many scraps make a line random. "Prod2027Q1EU" has four.
const leastScraps = 5

var (
	rule = regexp.MustCompile(`^[\pP\pS]+$`)
	// generated matches hexadecimal and a UUID, which may by chance have few scraps.
	generated = regexp.MustCompile(`[[:xdigit:]]{16}|[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}`)
	base32Run = regexp.MustCompile(`[A-Z2-7]{26}`)
	// A scrap is a number or some letters that are no word. It counts only in a long run, unlike those of "k8s-eu-1a".
	longRun     = regexp.MustCompile(`[[:alnum:]]{5,}`)
	wordOrScrap = regexp.MustCompile(`([A-Z]?[a-z]{3,})|[a-z]+|[A-Z]+|\d+`)
)

// followers has, for each letter from a, those that often come next in English words.
var followers = strings.Split("bcdfgiklmnprstuvwy,aeilorsu,acehiklortu,adeilorsu,abcdefgilmnopqrstvwxy,aefilortu,aehinorsu,aeiortu,"+
	"abcdefglmnoprstvz,,eis,adeilostuy,abeimopstu,acdefgiklnostuv,abcdefgiklmnoprstuvw,aeiloprstu,u,acdegiklmnoprstuvy,"+
	"acefhiklnopstuwy,acehilmorstuwy,abcdegilmnprst,aeio,aehinors,ept,ipst,e", ",")

// isHeading reports whether a line is a rule, or a lone token that could be guessed.
func isHeading(words []string) bool {
	return rule.MatchString(strings.Join(words, "")) || len(words) == 1 && bearerToken.MatchString(words[0]) && !looksRandom(words[0])
}

func looksRandom(text string) bool {
	scraps, pairs, oddPairs := 0, 0, 0
	for _, run := range longRun.FindAllString(text, -1) {
		for _, match := range wordOrScrap.FindAllStringSubmatch(run, -1) {
			if match[1] == "" {
				scraps++
			}
			letters := strings.ToLower(match[0])
			for i := 1; i < len(letters) && len(letters) >= 3 && letters[0] >= 'a'; i++ {
				if pairs++; strings.IndexByte(followers[letters[i-1]-'a'], letters[i]) < 0 {
					oddPairs++
				}
			}
		}
	}
	if strings.ContainsAny(base32Run.FindString(text), "234567") {
		return true
	}
	if 3*oddPairs >= pairs || scraps+oddPairs >= 2*leastScraps { // six pairs in ten of random letters are odd, and few of a word's
		scraps += oddPairs
	}
	return scraps >= leastScraps || generated.MatchString(text)
}
