# Three near producers kept a Python batch from the honest ones

A tester (a model) let three near producers answer 429 after 0.6 s. The first one's backoff had ended when the third answered, so the distant ones got no request in 120 s.

A batch now remembers who refused or omitted it, and returns to those only after all the others. Under overload it reaches distant producers sooner.

Cost: a refused batch can take the longer round trip to a distant producer, although a near one would accept it by then.

Test: `test_near_producers_that_refuse_slowly_do_not_keep_a_batch_from_the_others`.
