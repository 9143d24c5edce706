# An image, and the client by itself

## The image

It has three layers: a few of the building machine's programs with their libraries, a Java from `jlink`, and the release. It is 205 MB, and needs no registry.

| Option | Outcome |
| --- | --- |
| A Dockerfile on a public base image | Not built. It needs an engine and a registry, so the tests could not build what they run |
| Jib | Not built. It makes no Java, and would start the jar without the launcher |
| `umoci`, with what `ldd` names | Chosen. The launcher stays the one place for the JVM's flags, at the price of a shell in the image |

The bill of materials lists the jars. Debian's packages in the image are noted in `/var/lib/dpkg/status.d`, where scanners look for them.

## The client

A Maven module of its own would have moved every source file. So the release packs the client's classes and seven others into a jar with its own POM. An interface of three methods took the cluster's folder out of the client.

`packaging/try_release.py` resolves only that POM, and submits a ring over TLS. That found at once that Vert.x needs SLF4J for TLS, and does not declare it.
