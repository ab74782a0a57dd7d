// Pool shares a loop's tasks between the calling thread and its helpers.
//
// ggml's own threads meet at a barrier after each operation, so one that has lost its core stops
// them all. Here the caller waits only for tasks that a helper has begun, so stages can share cores.
#pragma once
#include <atomic>
#include <condition_variable>
#include <exception>
#include <mutex>
#include <thread>
#include <vector>

class Pool {
public:
    ~Pool();

    // set_threads counts the caller too. Any thread may call it, and it applies from the next Awake.
    void set_threads(int threads) { wanted = threads; }
    int threads() const { return on_duty + 1; }

    // Helpers poll for tasks while an Awake exists, and sleep otherwise.
    struct Awake {
        explicit Awake(Pool &pool);
        ~Awake() { pool.awake = false; }
        Pool &pool;
    };

    // run calls f(0) to f(count - 1), and throws what any of them threw.
    template <class F>
    void run(int count, const F &f) {
        share(count, [](const void *f, int task) { (*static_cast<const F *>(f))(task); }, &f);
    }

private:
    void share(int count, void (*function)(const void *, int), const void *argument);
    bool work();
    void help(int number);

    // The present loop. It does not change while any of its tasks is unfinished.
    void (*function)(const void *, int) = nullptr;
    const void *argument = nullptr;
    int count = 0;
    alignas(64) std::atomic<int> unclaimed{0};
    alignas(64) std::atomic<int> unfinished{0};
    alignas(64) std::atomic<bool> awake{false};
    std::atomic<int> wanted{1}, on_duty{0};

    std::mutex mutex;  // guards the rest
    std::condition_variable woken;
    std::vector<std::thread> helpers;
    std::exception_ptr failure;
    bool closing = false;
};
