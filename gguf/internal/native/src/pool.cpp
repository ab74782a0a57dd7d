#include "pool.h"

#include <immintrin.h>

#include <algorithm>
#include <utility>

namespace {

// relax is one turn of a wait. It offers the core every few microseconds, in case it is shared.
void relax(int &turns) {
    if (++turns % 64 == 0) {
        std::this_thread::yield();
    } else {
        _mm_pause();
    }
}

}  // namespace

Pool::~Pool() {
    {
        std::lock_guard lock(mutex);
        closing = true;
    }
    woken.notify_all();
    for (auto &helper : helpers) helper.join();
}

Pool::Awake::Awake(Pool &pool) : pool(pool) {
    {
        std::lock_guard lock(pool.mutex);
        pool.on_duty = std::max(pool.wanted - 1, 0);
        for (int number = pool.helpers.size(); number < pool.on_duty; number++) pool.helpers.emplace_back(&Pool::help, &pool, number);
        pool.awake = true;
    }
    if (pool.on_duty > 0) pool.woken.notify_all();
}

void Pool::share(int tasks, void (*f)(const void *, int), const void *a) {
    if (tasks == 1 || on_duty == 0) {
        for (int task = 0; task < tasks; task++) f(a, task);
        return;
    }
    function = f, argument = a, count = tasks;
    unfinished = tasks, unclaimed = tasks;
    work();
    for (int turns = 0; unfinished > 0;) relax(turns);
    if (failure) std::rethrow_exception(std::exchange(failure, nullptr));
}

// work does tasks until all are claimed, and reports whether it got any.
bool Pool::work() {
    int done = 0;
    for (int left; unclaimed > 0 && (left = unclaimed--) > 0; done++) {
        try {
            function(argument, count - left);
        } catch (...) {
            std::lock_guard lock(mutex);
            failure = std::current_exception();
        }
    }
    if (done > 0) unfinished -= done;
    return done > 0;
}

void Pool::help(int number) {
    auto needed = [&] { return awake && number < on_duty; };
    for (;;) {
        {
            std::unique_lock lock(mutex);
            woken.wait(lock, [&] { return closing || needed(); });
            if (closing) return;
        }
        for (int turns = 0; needed();)
            if (!work()) relax(turns);
    }
}
