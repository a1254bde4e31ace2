# 1780: A cache in another file of an installed package was served stale

**Fixed, but for the depths of large packages.** Wrong answers, new in `f0ae429d`. A model that tested that commit found how far they went.

**How it showed.** A model called a function of an installed package, which kept a result of the weights by way of a function, an object or a class in another file. After a refresh the `Ranker` scored with the old result. That happened to a tensor that only a rare branch reads. It also happened to a number or an array that **every** call reads, since no trace sees a number being read. `bbf1eae2` refused both.

**Cause.** The fix for [1256](1256-libraries-make-every-call-traced.md) kept the search within each file of an installed package.

**Fix.** A package of up to 512 KiB of source is searched whole again. In a larger one the search follows all the package's functions and layers, and the data of its classes and global objects. [The tries](../tries-against-the-search-for-caches.md) have the options and their cost.

**Still open.** In a large package, a variable that only another method names, or one in a further package. `bbf1eae2` refused a tensor there, by tracing every call or by a search of up to minutes.

**Test.** Ten cases of `test_a_cache_in_another_file_of_an_installed_package_raises` failed before. The other two are expected failures.
