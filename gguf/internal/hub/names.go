package hub

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const defaultQuantization = "Q4_K_M"

var (
	namePattern = regexp.MustCompile(`^\w[\w.-]*/\w[\w.-]*(:\w[\w./-]*)?$`)
	partPattern = regexp.MustCompile(`(?i)^(.*)-\d{5}-of-(\d{5})(\.gguf)$`)
)

// IsName reports whether text looks like ORG/REPO or ORG/REPO:QUANTIZATION, and not like a file.
func IsName(text string) bool {
	repository, _, _ := strings.Cut(text, ":")
	return namePattern.MatchString(text) && !isGGUF(repository)
}

func isGGUF(file string) bool { return strings.EqualFold(path.Ext(file), ".gguf") }

// Parts returns a file's name without its ending, and all the files of its model. A large model is
// split into files such as NAME-00001-of-00003.gguf.
func Parts(file string) (stem string, all []string) {
	match := partPattern.FindStringSubmatch(file)
	if match == nil || match[2] == "00000" {
		if stem = file; isGGUF(file) {
			stem = strings.TrimSuffix(file, path.Ext(file))
		}
		return stem, []string{file}
	}
	count, _ := strconv.Atoi(match[2]) // it is five digits
	for i := range count {
		all = append(all, fmt.Sprintf("%s-%05d-of-%s%s", match[1], i+1, match[2], match[3]))
	}
	return match[1], all
}

// choose returns the files of the model whose name ends in tag, which is a quantization or more of the name.
func choose(files []string, tag string) ([]string, error) {
	tag, _ = Parts(tag)
	ending := regexp.MustCompile(`(?i)(^|[./-])` + regexp.QuoteMeta(tag) + `$`)
	var models, matches, chosen []string
	for _, file := range files {
		stem, parts := Parts(file)
		if !isGGUF(file) || file != parts[0] || strings.Contains(strings.ToLower(file), "mmproj") { // which is for images
			continue
		}
		if models = append(models, stem); ending.MatchString(stem) {
			matches, chosen = append(matches, stem), parts
		}
	}
	switch {
	case len(models) == 0:
		return nil, fmt.Errorf("the repository has no GGUF file. Look for one whose name ends in -GGUF, or make a file with llama.cpp's convert_hf_to_gguf.py")
	case len(matches) == 0:
		return nil, fmt.Errorf("the repository has no %s. After a colon, give the end of one of these: %s", tag, strings.Join(models, ", "))
	case len(matches) > 1:
		return nil, fmt.Errorf("the repository has several of %s. After a colon, give one of these: %s", tag, strings.Join(matches, ", "))
	}
	for _, part := range chosen {
		if !slices.Contains(files, part) {
			return nil, fmt.Errorf("the repository lacks %s", part)
		}
	}
	return chosen, nil
}
