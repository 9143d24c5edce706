package ringwatch.pipeline.check.mule.filter;

import ringwatch.base.model.Name;

/** The first page of a name's relatives at an announced position, as one node tells it to the others. */
public record ReadLinks(Level.Kind kind, Name name, long position, LoadQuestions.Relatives relatives) {}
