// Package hub downloads GGUF files from the Hugging Face Hub, into the cache that its own clients use.
package hub

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// patience is how long the Hub may send nothing.
	patience     = time.Minute
	maxListBytes = 64 << 20
)

var (
	commitPattern = regexp.MustCompile(`^[0-9a-f]{40}$`)
	digestPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

// Client reaches a hub.
type Client struct {
	Endpoint, Token, Cache string
	Offline                bool
	// Progress gets a line now and then during a download.
	Progress io.Writer
}

// FromEnvironment reads the variables that the Hub's own clients do.
func FromEnvironment() Client {
	user, _ := os.UserHomeDir() // without one, the cache is under the working folder
	home := cmp.Or(os.Getenv("HF_HOME"), filepath.Join(cmp.Or(os.Getenv("XDG_CACHE_HOME"), filepath.Join(user, ".cache")), "huggingface"))
	saved, _ := os.ReadFile(filepath.Join(home, "token")) // most models need none
	return Client{
		Endpoint: strings.TrimRight(cmp.Or(os.Getenv("HF_ENDPOINT"), "https://huggingface.co"), "/"),
		Token:    strings.TrimSpace(cmp.Or(os.Getenv("HF_TOKEN"), string(saved))),
		Cache:    cmp.Or(os.Getenv("HF_HUB_CACHE"), filepath.Join(home, "hub")),
		Offline:  slices.Contains([]string{"1", "on", "yes", "true"}, strings.ToLower(os.Getenv("HF_HUB_OFFLINE"))),
		Progress: os.Stderr,
	}
}

// Fetch returns the paths of a model's files. A machine keeps to the commit that its cache has for the
// revision, so that a restart needs no network and serves the same weights.
func (c Client) Fetch(ctx context.Context, name, revision string) ([]string, error) {
	repository, tag, _ := strings.Cut(name, ":")
	tag, revision = cmp.Or(tag, defaultQuantization), cmp.Or(revision, "main")
	if !filepath.IsLocal(revision) {
		return nil, fmt.Errorf("%q is no revision", revision)
	}
	folder := filepath.Join(c.Cache, "models--"+strings.ReplaceAll(repository, "/", "--"))
	ref := filepath.Join(folder, "refs", revision)
	if known, _ := os.ReadFile(ref); commitPattern.Match(known) {
		revision = string(known)
	}
	if snapshot := filepath.Join(folder, "snapshots", revision); commitPattern.MatchString(revision) {
		if chosen, err := choose(filesIn(snapshot), tag); err == nil {
			return under(snapshot, chosen), nil
		}
	}
	if c.Offline {
		return nil, fmt.Errorf("it is not in %s, and HF_HUB_OFFLINE is set", c.Cache)
	}

	commit, files, err := c.list(ctx, repository, revision)
	if err != nil {
		return nil, err
	}
	chosen, err := choose(slices.Sorted(maps.Keys(files)), tag)
	if err != nil {
		return nil, err
	}
	paths := under(filepath.Join(folder, "snapshots", commit), chosen)
	for i, file := range chosen {
		address := c.Endpoint + (&url.URL{Path: "/" + repository + "/resolve/" + commit + "/" + file}).EscapedPath()
		b := files[file]
		if !digestPattern.MatchString(b.Digest) { // a mirror may list only names
			b, err = c.describe(ctx, address)
		}
		if err == nil {
			err = c.install(ctx, address, b, folder, paths[i])
		}
		if err != nil {
			return nil, fmt.Errorf("download %s: %w", file, err)
		}
	}
	if revision == commit {
		return paths, nil
	}
	return paths, cmp.Or(os.MkdirAll(filepath.Dir(ref), 0o755), os.WriteFile(ref, []byte(commit), 0o644))
}

func filesIn(folder string) (files []string) {
	_ = fs.WalkDir(os.DirFS(folder), ".", func(name string, _ fs.DirEntry, _ error) error { // what cannot be read is fetched
		if info, err := os.Stat(filepath.Join(folder, name)); err == nil && info.Mode().IsRegular() {
			files = append(files, name)
		}
		return nil
	})
	return files
}

func under(folder string, files []string) (paths []string) {
	for _, file := range files {
		paths = append(paths, filepath.Join(folder, file))
	}
	return paths
}

// blob is the content of a large file.
type blob struct {
	Digest string `json:"sha256"`
	Size   int64  `json:"size"`
}

// list returns a revision's commit and its files.
func (c Client) list(ctx context.Context, repository, revision string) (commit string, files map[string]blob, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	response, err := c.ask(ctx, http.MethodGet, c.Endpoint+"/api/models/"+repository+"/revision/"+url.PathEscape(revision)+"?blobs=true", 0)
	if err != nil {
		return "", nil, fmt.Errorf("it is no file here, and %w", err)
	}
	defer response.Body.Close()
	var listing struct {
		Commit   string `json:"sha"`
		Siblings []struct {
			Name string `json:"rfilename"`
			LFS  blob   `json:"lfs"`
		} `json:"siblings"`
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxListBytes)).Decode(&listing); err != nil || !commitPattern.MatchString(listing.Commit) {
		return "", nil, errors.New("the Hub's answer is no list of files")
	}
	files = map[string]blob{}
	for _, file := range listing.Siblings {
		if filepath.IsLocal(file.Name) {
			files[file.Name] = file.LFS
		}
	}
	return listing.Commit, files, nil
}

// describe finds a file's digest and size in its headers.
func (c Client) describe(ctx context.Context, address string) (blob, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	response, err := c.ask(ctx, http.MethodHead, address, 0)
	if err != nil {
		return blob{}, err
	}
	response.Body.Close()
	tag := response.Header.Get("ETag")
	for earlier := response; earlier != nil; earlier = earlier.Request.Response { // the Hub's own redirect knows better than its storage
		tag = cmp.Or(earlier.Header.Get("X-Linked-ETag"), tag)
	}
	b := blob{strings.Trim(strings.TrimPrefix(tag, "W/"), `"`), response.ContentLength}
	if !digestPattern.MatchString(b.Digest) || b.Size < 0 {
		return blob{}, errors.New("the Hub gives no digest and size for it")
	}
	return b, nil
}

// errRefused is an answer that another try would not change.
var errRefused = errors.New("check the name, and set HF_TOKEN if the model is gated or private")

func (c Client) ask(ctx context.Context, method, address string, from int64) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, address, nil)
	if err != nil {
		return nil, err
	}
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	if from > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", from))
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("the Hub cannot be reached: %w", err)
	}
	switch response.StatusCode {
	case http.StatusOK, http.StatusPartialContent:
		return response, nil
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound:
		err = fmt.Errorf("the Hub answers %s: %w", response.Status, errRefused)
	default:
		err = fmt.Errorf("the Hub answers %s", response.Status)
	}
	response.Body.Close()
	return nil, err
}
